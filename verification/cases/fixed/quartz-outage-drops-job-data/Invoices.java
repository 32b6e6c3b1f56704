package check;

import io.oneheap.HeapException;
import java.lang.reflect.Proxy;
import org.quartz.DisallowConcurrentExecution;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobDetail;
import org.quartz.JobExecutionContext;
import org.quartz.PersistJobDataAfterExecution;
import org.quartz.SimpleScheduleBuilder;
import org.quartz.Trigger.CompletedExecutionInstruction;
import org.quartz.TriggerBuilder;
import org.quartz.simpl.RAMJobStore;
import org.quartz.spi.OperableTrigger;
import org.quartz.spi.SchedulerSignaler;
import org.quartz.spi.TriggerFiredBundle;

/** Calls a shared store as a scheduler does, which never repeats a completion. */
@DisallowConcurrentExecution
@PersistJobDataAfterExecution
public class Invoices implements Job {
  @Override
  public void execute(JobExecutionContext context) {}

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          RAMJobStore store = storeWithJob();
          for (int number = 1; ; number++) {
            TriggerFiredBundle firing = fire(store);
            JobDetail job = firing.getJobDetail();
            Kit.say("fired " + number + " with " + job.getJobDataMap().get("last"));
            job.getJobDataMap().put("last", number);
            if (Kit.await("end" + number).equals("after")) {
              awaitOutage(store);
            }
            try {
              store.triggeredJobComplete(
                  firing.getTrigger(), job, CompletedExecutionInstruction.NOOP);
            } catch (HeapException e) {
              Kit.say("threw " + number + ": " + e);
            }
          }
        });
  }

  private static void awaitOutage(RAMJobStore store) throws InterruptedException {
    try {
      for (; ; Thread.sleep(100)) {
        store.getNumberOfJobs();
      }
    } catch (HeapException e) {
      Kit.say("noticed the outage");
    }
  }

  private static RAMJobStore storeWithJob() throws Exception {
    RAMJobStore store = Kit.root("store", RAMJobStore::new);
    Class<?>[] type = {SchedulerSignaler.class};
    store.initialize(
        null,
        (SchedulerSignaler)
            Proxy.newProxyInstance(type[0].getClassLoader(), type, (self, call, with) -> null));
    JobDetail job = JobBuilder.newJob(Invoices.class).build();
    var schedule =
        SimpleScheduleBuilder.repeatSecondlyForever()
            .withMisfireHandlingInstructionIgnoreMisfires();
    var trigger =
        (OperableTrigger) TriggerBuilder.newTrigger().forJob(job).withSchedule(schedule).build();
    trigger.computeFirstFireTime(null);
    store.storeJobAndTrigger(job, trigger);
    return store;
  }

  private static TriggerFiredBundle fire(RAMJobStore store) throws InterruptedException {
    for (; ; Thread.sleep(100)) {
      try {
        var fired = store.triggersFired(store.acquireNextTriggers(Long.MAX_VALUE, 1, 0));
        if (!fired.isEmpty()) {
          return fired.get(0).getTriggerFiredBundle();
        }
      } catch (HeapException e) {
        Kit.say("could not fire: " + e);
      }
    }
  }
}
