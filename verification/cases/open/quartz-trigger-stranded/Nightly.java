package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.UUID;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobExecutionContext;
import org.quartz.Scheduler;
import org.quartz.SimpleScheduleBuilder;
import org.quartz.Trigger;
import org.quartz.TriggerBuilder;
import org.quartz.impl.DirectSchedulerFactory;
import org.quartz.simpl.RAMJobStore;
import org.quartz.simpl.SimpleThreadPool;

/** The program that {@code run} starts. */
public class Nightly implements Job {
  @Override
  public void execute(JobExecutionContext context) {
    say("fired");
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          try {
            RAMJobStore store = root(args[0], RAMJobStore::new);
            DirectSchedulerFactory factory = DirectSchedulerFactory.getInstance();
            factory.createScheduler(
                "jobs",
                UUID.randomUUID().toString(),
                new SimpleThreadPool(2, Thread.NORM_PRIORITY),
                store);
            Scheduler scheduler = factory.getScheduler("jobs");
            Trigger trigger =
                TriggerBuilder.newTrigger()
                    .withIdentity("often")
                    .withSchedule(SimpleScheduleBuilder.repeatSecondlyForever(3))
                    .build();
            if (!scheduler.checkExists(trigger.getKey())) {
              scheduler.scheduleJob(JobBuilder.newJob(Nightly.class).build(), trigger);
            }
            scheduler.start();
            say("started");
            if (args[0].equals("standby") && args.length == 1) {
              await("standby");
              scheduler.standby(); // This gives back the trigger that it had acquired.
              Thread.sleep(4000);
              say("standing by");
            }
            for (; ; Thread.sleep(2000)) {
              say("the trigger is " + scheduler.getTriggerState(trigger.getKey()));
            }
          } catch (UnshareableException e) {
            say("refused: " + e.getMessage());
          }
        });
  }
}
