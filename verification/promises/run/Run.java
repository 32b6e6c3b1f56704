package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.holds;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.record;
import static promises.run.Shell.run;
import static promises.run.Shell.setting;
import static promises.run.Shell.signal;
import static promises.run.Shell.sleep;
import static promises.run.Shell.watchMachine;
import static promises.run.Shell.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import promises.judge.Judge;
import promises.judge.SelfTest;

/** Starts servers and nodes, plays a shuffled deck of faults, and has the record judged. */
public final class Run {
  /** The executor's last tasks are due 14 s after the load stops, and get 10 s to run. */
  private static final long LAST_RUNS_MILLIS = 24_000;

  static long seed;

  /** The threads that the latest recovery waited for at its end. */
  private static List<String> servedLast = List.of();

  /** Arguments: the directory, the seconds or 0 for one whole deck, the seed, the stripes. */
  public static void main(String[] args) throws Exception {
    Shell.open(Path.of(args[0]));
    seed = Long.parseLong(args[2]);
    System.out.println("Record: " + dir);
    Runtime.getRuntime().addShutdownHook(new Thread(Run::endProcesses));
    String trouble = null;
    try {
      start(Integer.parseInt(args[3]));
      playFaults(Integer.parseInt(args[1]));
      finish();
    } catch (Exception e) {
      e.printStackTrace();
      trouble = String.valueOf(e.getMessage()).strip();
    }
    endProcesses();
    if (trouble != null) {
      System.out.println("INCONCLUSIVE: " + trouble + "; see " + dir);
      System.exit(2);
    }
    run(
        "bash",
        "-c",
        "rm -rf server-? {backup,archive,restored}*[0-9] cache web-lib record/progress*");
    int code = setting("SELF_TEST", "").isEmpty() ? Judge.judge(dir) : SelfTest.test(dir);
    if (code == 0 && setting("KEEP", "").isEmpty()) {
      new ProcessBuilder("rm", "-rf", "" + dir).start().waitFor();
    }
    System.exit(code);
  }

  private static void start(int stripes) throws Exception {
    note("stripes", stripes);
    watchMachine();
    Cluster.create(stripes);
    for (int slot = 0; slot < Node.LOADED; slot++) {
      Node.all.add(new Node(slot));
    }
    boolean web = !"web".matches(setting("WITHOUT", ""));
    for (int i = 0; web && i < WebNode.COUNT; i++) {
      Node.all.add(new WebNode(WebNode.FIRST_SLOT + i));
    }
    Network.create();
    Cluster.startAll();
    if (!Cluster.settle()) {
      throw new IOException("the servers did not start");
    }
    if (!Node.begin("homes", "homes", Cluster.layout(), "").succeeds()
        || !Node.begin("setup", "setup", Cluster.layout(), homes()).succeeds()) {
      throw new IOException("the world could not be built");
    }
    for (int slot = Node.all.size() - 1; slot >= 0; slot--) { // Web nodes first, on idle cores.
      Node.all.get(slot).start();
    }
    WebNode.all().forEach(Visitor::start);
    if (!within(180, () -> Node.allUnserved(1).isEmpty())) {
      throw new IOException("the load did not start: " + Node.allUnserved(1));
    }
    sleep(5000);
  }

  /**
   * Finds a root on each stripe. An id names one of 1,024 partitions, dealt to the stripes in turn.
   */
  private static String homes() throws Exception {
    String[] homes = new String[Cluster.stripes];
    Matcher root =
        Pattern.compile("\"(home\\d+)\"[^@]*@(\\d+)")
            .matcher(Cluster.command("roots", "--json").output());
    while (root.find()) {
      homes[(int) (Long.parseLong(root.group(2)) % 1024 % homes.length)] = root.group(1);
    }
    if (Arrays.asList(homes).contains(null)) {
      throw new IOException("some stripe has no root");
    }
    return String.join(",", homes);
  }

  private static void playFaults(int seconds) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<String> names = Deck.names(), deck = new ArrayList<>();
    long end = now() + seconds * 1_000_000L;
    for (int played = 0; seconds == 0 ? played < names.size() : now() < end; played++) {
      if (deck.isEmpty()) {
        deck.addAll(names);
        Collections.shuffle(deck, random);
        System.out.println("The deck: " + deck);
      }
      if (Files.exists(dir.resolve("enough"))) {
        break;
      }
      String name = deck.remove(0);
      if (!Deck.faults.containsKey(name)) {
        throw new IOException("there is no fault " + name + " here");
      }
      Scene scene = new Scene(new Random(random.nextLong()), random.nextInt(Cluster.stripes));
      Deck.faults.get(name).play(scene);
      Network.heal();
      Cluster.startAll();
      long over = now();
      boolean recovered = recover(name);
      note(
          "fault",
          name,
          scene.start,
          now(),
          over,
          "stripe",
          scene.stripe,
          "node",
          scene.node.number);
      long megabytes = Cluster.noteStores() >> 20;
      System.out.printf(
          "%-36s %5.1f s, and %4.1f s until all were served, %3d MB%s%n",
          name,
          (over - scene.start) / 1e6,
          (now() - over) / 1e6,
          megabytes,
          recovered ? "" : ": NO RECOVERY");
      if (!recovered) {
        break;
      }
      if (megabytes > Cluster.capacityMegabytes() - 16) {
        holds("freed", false, now(), "a store is nearly full, so the run ends here");
        break;
      }
      sleep(1000);
    }
    System.out.println("Left in the deck: " + deck);
  }

  /** Waits until every server is in step and every thread of every node is served again. */
  private static boolean recover(String fault) throws Exception {
    long over = now();
    servedLast = List.of("none");
    boolean settled = Cluster.settle();
    note("settled", over, now());
    boolean served = within(60, () -> areAllServed(over));
    note("served-last", over, now(), String.join(",", servedLast));
    holds("recovering", settled, over, "the servers were not in step a minute after " + fault);
    holds(
        "recovering",
        served,
        over,
        "not served a minute after " + fault + ": " + Node.allUnserved(over));
    if (settled && served) {
      return true;
    }
    for (String command : List.of("status", "locks", "nodes")) {
      Cluster.command(command);
    }
    signal("QUIT", Node.all.stream().map(node -> node.process).toList());
    // That stays broken. But if it was only slow, the other faults can still be judged.
    System.out.println("Over a minute to recover from " + fault);
    return Cluster.settle() && within(120, () -> Node.allUnserved(over).isEmpty());
  }

  private static boolean areAllServed(long since) throws IOException {
    List<String> unserved = Node.allUnserved(since);
    if (!unserved.isEmpty()) {
      servedLast = unserved;
    }
    return unserved.isEmpty();
  }

  private static void finish() throws Exception {
    note("parts", Cluster.most("parts_prepared_total"));
    for (Server server : Cluster.servers) {
      server.noteEvents();
    }
    long stopped = now();
    note("stopped", stopped);
    Files.createFile(record.resolve("stop"));
    Visitor.stopping = true;
    for (Node node : Node.all) {
      long start = now();
      within(45, () -> !node.isAlive() || node.hasFinished());
      holds("recovering", node.isAlive(), start, "node" + node.number + " ended by itself");
      holds("recovering", node.hasFinished(), start, "node" + node.number + " did not finish");
    }
    sleep(Math.max(0, LAST_RUNS_MILLIS - (now() - stopped) / 1000));
    Files.createFile(record.resolve("exit"));
    for (Node node : Node.all) {
      node.end();
    }
    Cluster.startAll();
    if (!Node.begin("audit", "final", Cluster.layout(), "").succeeds()) {
      throw new IOException("the final heap could not be read");
    }
    Visitor.audit(Cluster.layout(), "carts");
    Cluster.noteStores();
    // Garbage that the load has left would otherwise count as live. One cycle may be under way.
    Server active = Cluster.byRole(0).get(0);
    long cycles = active.metric("garbage_cycles_total") + 2;
    within(60, () -> active.metric("garbage_cycles_total") >= cycles);
    Cluster.noteStores();
    long start = now(), before = Cluster.most("objects");
    Node.begin("free", "free", Cluster.layout(), roots()).succeeds();
    Backups.restore();
    boolean freed = within(90, () -> Cluster.most("objects") < 200);
    holds(
        "freed",
        freed,
        start,
        "a server kept " + Cluster.most("objects") + " of " + before + " objects");
    if (Credentials.USED) {
      Credentials.searchLogs();
    }
  }

  /** The load's root, and those of its executor, caches and web sessions. */
  private static String roots() throws Exception {
    return Pattern.compile(
            "\"(world|oneheap/(?:executor|cache)/\\w+|[^\"]*" + WebNode.NAMESPACE + "[^\"]*)\"")
        .matcher(Cluster.command("roots", "--json").output())
        .results()
        .map(root -> root.group(1))
        .collect(Collectors.joining(","));
  }

  private static void endProcesses() {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }
}
