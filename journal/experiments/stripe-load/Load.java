import io.oneheap.cluster.*;
import io.oneheap.protocol.*;
import io.oneheap.protocol.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.*;

/**
 * A throw-away load generator: booking-like traffic straight in the wire protocol, with no node.
 */
public class Load implements ToNode, Connection, Runnable {
  static int NODES = Integer.getInteger("nodes", 8),
      W = Integer.getInteger("w", 64),
      S = Integer.getInteger("sessions", 100000),
      WARM = Integer.getInteger("warm", 6),
      SECS = Integer.getInteger("secs", 8),
      RATE = Integer.getInteger("rate", 0),
      COLD = Integer.getInteger("cold", 100),
      AWAY = Integer.getInteger("away", 10),
      READS = Integer.getInteger("reads", 3);
  static volatile int phase;
  static Address addr;
  static CountDownLatch loaded;
  static volatile long t0;
  static final long MAP = Ids.of(7, 0);

  static long id(int s, int k) {
    long n = (1 << 18) + s * 13L + k;
    return Ids.of(n, s & 1023);
  }

  static int sess(long id) {
    return (int) (((id >>> 11) - (1 << 18)) / 13);
  }

  static long bucket(int s) {
    return Ids.bucket((s + 1) * 0x9E3779B97F4A7C15L);
  }

  int me;
  SocketChannel ch;
  ToStripeCodec out = new ToStripeCodec(this);
  SplittableRandom r;
  boolean welcomed, asked;
  long number, confirmed;
  long[] token = new long[S], last = new long[S];
  boolean[] has = new boolean[S], seen = new boolean[S];
  Map<Integer, ArrayDeque<long[]>> waiting = new HashMap<>();
  long[] started = new long[1 << 20];
  int inFlight;
  volatile long done;
  long[][] hist = new long[200][];
  Output ch0 = new Output(1 << 16);
  ByteBuffer wb = ByteBuffer.allocateDirect(16 << 20), rb = ByteBuffer.allocateDirect(8 << 20);
  byte[] fb = new byte[4 << 20];

  Load(int me) {
    this.me = me;
    r = new SplittableRandom(me);
  }

  public void send(byte[] f) {
    wb.putInt(f.length).put(f);
  }

  public long queuedBytes() {
    return 0;
  }

  public void close() {}

  Selector sel;

  void io(boolean block) throws Exception {
    out.flush();
    if (wb.position() > 0) {
      wb.flip();
      ch.write(wb);
      wb.compact();
    }
    if (block) {
      sel.select(k -> {}, 1);
    }
    if (ch.read(rb) < 0) throw new RuntimeException("closed");
    rb.flip();
    while (rb.remaining() >= 4 && rb.remaining() >= 4 + rb.getInt(rb.position())) {
      int n = rb.getInt();
      rb.get(fb, 0, n);
      Input in = new Input(fb, 0, n);
      while (in.hasRemaining()) ToNodeCodec.read(in, this);
    }
    rb.compact();
    long now = System.nanoTime();
    if (welcomed && now - renewed > 250_000_000) {
      renewed = now;
      out.renew(now);
    }
  }

  long renewed;

  void body(Output b, int s, int k) {
    if (k == 12) {
      Body.writeHeader(b, 8, 8);
      for (int i = 0; i < 8; i++) b.writeFixed(0);
      return;
    }
    Body.writeHeader(b, 0, k == 0 ? 45 : 30);
    for (int i = 0; i < 20; i++) Values.write(b, "x".repeat(r.nextInt(8, 65)));
    for (int i = 0; i < 10; i++) Values.write(b, r.nextLong());
    if (k == 0) {
      for (int i = 1; i < 13; i++) Values.write(b, new Ref(id(s, i)));
      Values.write(b, 0L);
      Values.write(b, System.currentTimeMillis());
      Values.write(b, 0L);
    }
  }

  void pub(long start) {
    started[(int) (++number) & 0xFFFFF] = start;
    out.batch(number, confirmed, 0, ch0.toInput());
    ch0.clear();
  }

  public void run() {
    try {
      ch = SocketChannel.open(new java.net.InetSocketAddress(addr.host(), addr.port()));
      ch.socket().setTcpNoDelay(true);
      ch.configureBlocking(false);
      sel = Selector.open();
      ch.register(sel, SelectionKey.OP_READ);
      send(Greeting.NODE.frame());
      while (!welcomed) io(true);
      Output b = new Output();
      for (int s = me; s < S + 2000; s += NODES) {
        if (s >= S) {
          b.clear();
          Body.writeHeader(b, 4, 600);
          b.reserve(2400);
          Changes.begin(ch0, id(s, 1));
          Changes.create(ch0, 1, b.toInput());
          Changes.end(ch0);
          b.clear();
          Body.writeHeader(b, 0, 2);
          Values.write(b, new Ref(id(s, 1)));
          Values.write(b, 0L);
          Changes.begin(ch0, id(s, 0));
          Changes.create(ch0, 1, b.toInput());
          Changes.end(ch0);
        } else
          for (int k = 0; k < 13; k++) {
            b.clear();
            body(b, s, k);
            Changes.begin(ch0, id(s, k));
            Changes.create(ch0, 1, b.toInput());
            Changes.end(ch0);
          }
        Changes.begin(ch0, bucket(s));
        Changes.set(ch0, 0);
        Values.write(ch0, new Ref(MAP));
        Changes.set(ch0, 1);
        Values.write(ch0, (long) s);
        Changes.set(ch0, 2);
        Values.write(ch0, new Ref(id(s, 0)));
        Changes.end(ch0);
        if (s < S) {
          seen[s] = true;
          has[s] = true;
          out.claim(id(s, 0), Mode.WRITE, 0);
        }
        pub(0);
        while (number - confirmed > 100) io(true);
      }
      while (number > confirmed) io(true);
      loaded.countDown();
      while (phase == 0) io(true);
      double due = System.nanoTime(), gap = RATE == 0 ? 0 : 1e9 * NODES / RATE;
      boolean wasWarm = true;
      while (phase < 3) {
        long now = System.nanoTime();
        boolean open = RATE > 0 && (phase == 2 || now - t0 > -1_000_000_000L);
        if (!open) due = now;
        while (inFlight < W && due <= now) {
          request(open ? (long) due : now);
          if (open) due += gap;
        }
        if (open && inFlight < W) {
          io(false);
          LockSupport.parkNanos(20000);
          io(false);
        } else io(true);
      }
    } catch (Exception e) {
      if (phase < 3) {
        e.printStackTrace();
        System.exit(1);
      }
    }
  }

  void request(long start) {
    int home = r.nextInt(100) < AWAY ? (me + r.nextInt(1, NODES)) % NODES : me;
    int s = home + NODES * r.nextInt(S / NODES);
    inFlight++;
    int kind = r.nextInt(10);
    if (has[s]) {
      work(s, kind, start);
      return;
    }
    ArrayDeque<long[]> q = waiting.get(s);
    if (q == null) {
      waiting.put(s, q = new ArrayDeque<>(1));
      out.acquire(
          id(s, 0),
          Mode.WRITE,
          seen[s]
              ? List.of(new Want(id(s, 0), 1), new Want(id(s, 12), 1))
              : List.of(new Want(id(s, 0), Want.NO_COPY)));
    }
    q.add(new long[] {kind, start});
  }

  void work(int s, int kind, long start) {
    if (kind < READS) {
      finish(start);
      return;
    }
    if (kind == 9 && READS > 0) {
      int m = S + r.nextInt(2000);
      Changes.begin(ch0, id(m, 1));
      Changes.set(ch0, r.nextInt(600));
      Values.write(ch0, (long) s);
      Changes.end(ch0);
      Changes.begin(ch0, id(m, 0));
      Changes.set(ch0, 1);
      Values.write(ch0, (long) r.nextInt(5000));
      Changes.end(ch0);
      pub(0);
      Changes.begin(ch0, id(s, 12));
      Changes.set(ch0, r.nextInt(8));
      Values.write(ch0, (long) m);
      Changes.end(ch0);
    }
    Changes.begin(ch0, id(s, 0));
    Changes.set(ch0, 42);
    Values.write(ch0, (long) r.nextInt(70));
    Changes.set(ch0, 43);
    Values.write(ch0, 1800000000000L + number);
    Changes.set(ch0, 44);
    Values.write(ch0, (long) r.nextInt(7));
    Changes.end(ch0);
    pub(start);
    last[s] = number;
  }

  void finish(long start) {
    inFlight--;
    if (phase == 2) {
      done++;
      long now = System.nanoTime();
      int sec = (int) ((now - t0) / 1000000000);
      if (hist[sec] == null) hist[sec] = new long[2000];
      hist[sec][(int) (Math.log(1 + (now - start) / 1000.0) * 100)]++;
    }
  }

  public void role(Role x) {
    if (!asked) {
      asked = true;
      out.checkIn(new CheckIn(x.view(), me + 1, true, 1, 0, "n" + me));
      out.checkedIn();
    }
  }

  public void rejected(String s) {
    throw new RuntimeException(s);
  }

  public void welcome(long a, long b) {
    welcomed = true;
  }

  public void expired(long a) {
    throw new RuntimeException("expired");
  }

  public void renewed(long a) {}

  public void saved(long n, long st) {
    confirmed = n;
    long s = started[(int) n & 0xFFFFF];
    if (s != 0) finish(s);
  }

  public void refused(long n, Refusal x) {
    throw new RuntimeException("" + x);
  }

  public void grant(long l, Mode m, long t) {
    int s = sess(l);
    has[s] = seen[s] = true;
    token[s] = t;
    for (long[] w : waiting.remove(s)) work(s, (int) w[0], w[1]);
  }

  public void recall(long l, Mode k) {
    int s = sess(l);
    if (k == Mode.WRITE || !has[s]) return;
    has[s] = false;
    out.giveBack(l, token[s], Mode.NONE, last[s] > confirmed ? last[s] : 0);
    if (s % NODES != me && r.nextInt(100) < COLD) {
      seen[s] = false;
      long[] ids = new long[13];
      for (int i = 0; i < 13; i++) ids[i] = id(s, i);
      out.drop(ids);
    }
  }

  public void probe(long a, long b) {}

  public void busy(long a, int b) {}

  public void copy(long a, long b, int c, Input d) {}

  public void unchanged(long a, long b) {}

  public void invalidate(long a) {}

  public void page(long a, long b, long[] c, boolean d) {}

  public void momentOpened(long a, long b) {}

  public void pastCopy(long a, long b, long c, int d, Input e) {}

  public void momentLost(long a) {}

  public void report(int a, long b) {
    out.holds(new long[0], false);
  }

  public void unreachable(long[] a) {}

  static double pct(long[] h, double p) {
    long n = 0;
    for (long x : h) n += x;
    long c = 0;
    for (int i = 0; i < h.length; i++) {
      c += h[i];
      if (c >= n * p) return (Math.exp((i + .5) / 100) - 1) / 1000;
    }
    return 0;
  }

  static Map<String, Long> cpu(long pid) throws Exception {
    Map<String, Long> m = new TreeMap<>();
    if (!Files.exists(Path.of("/proc/" + pid))) return m;
    try (var l = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path p : l.toList())
        try {
          m.merge(
              Files.readString(p.resolve("comm")).trim().replaceAll("[#0-9]+$", ""),
              Long.parseLong(Files.readString(p.resolve("schedstat")).split(" ")[0]),
              Long::sum);
        } catch (Exception e) {
        }
    }
    return m;
  }

  public static void main(String[] a) throws Exception {
    Path d = Files.createTempDirectory("stripe-load");
    LocalCluster c =
        LocalCluster.start(
            d, ClusterSpec.defaults().withJvm(Jvm.current().withCpus("0-7").plusOptions(a)));
    try {
      LocalServer act =
          c.servers().stream().filter(s -> s.status().get().isActive()).findFirst().get();
      addr = act.address();
      loaded = new CountDownLatch(NODES);
      List<Load> ls = new ArrayList<>();
      for (int i = 0; i < NODES; i++) {
        Load l = new Load(i);
        ls.add(l);
        Thread t = new Thread(l);
        t.setDaemon(true);
        t.start();
      }
      long l0 = System.nanoTime();
      loaded.await();
      System.out.printf("loaded in %.1f s%n", (System.nanoTime() - l0) / 1e9);
      t0 = System.nanoTime() + WARM * 1000000000L;
      phase = 1;
      Thread.sleep(WARM * 1000L);
      List<Long> pids = c.servers().stream().map(s -> s.status().get().pid()).toList();
      List<Map<String, Long>> before = new ArrayList<>();
      for (long p : pids) before.add(cpu(p));
      var s0 = act.status().get();

      t0 = System.nanoTime();
      phase = 2;
      System.out.println("t0 " + java.time.LocalTime.now());
      if (Boolean.getBoolean("wipe")) {
        Thread.sleep(2000);
        LocalServer m = c.servers().get((act.index() + 1) % 3);
        m.wipe();
        m.start();
        long w = System.nanoTime();
        while (System.nanoTime() - t0 < SECS * 1e9) {
          var st = m.status();
          if (st.isPresent() && st.get().isInStep()) {
            System.out.printf("caught up in %.1f s%n", (System.nanoTime() - w) / 1e9);
            break;
          }
          Thread.sleep(100);
        }
      }
      Thread.sleep(Math.max(0, SECS * 1000L - (System.nanoTime() - t0) / 1000000));
      phase = 3;
      long n = 0;
      long[] h = new long[2000];
      StringBuilder ps = new StringBuilder();
      for (Load l : ls) n += l.done;
      for (int s = 0; s < SECS; s++) {
        long[] x = new long[2000];
        long cnt = 0;
        for (Load l : ls)
          if (l.hist[s] != null)
            for (int i = 0; i < 2000; i++) {
              x[i] += l.hist[s][i];
              h[i] += l.hist[s][i];
              cnt += l.hist[s][i];
            }
        ps.append(String.format(" %dk/%.1f/%.0f", cnt / 1000, pct(x, .99), pct(x, 1)));
      }
      var s1 = act.status().get();
      System.out.printf(
          "RATE %d/s p50 %.3f p90 %.3f p99 %.2f p999 %.2f max %.1f | batches %d grants %d nodeMB/s"
              + " %d%n  per second:%s%n",
          n / SECS,
          pct(h, .5),
          pct(h, .9),
          pct(h, .99),
          pct(h, .999),
          pct(h, 1),
          (s1.counters().batches() - s0.counters().batches()) / SECS,
          (s1.counters().grants() - s0.counters().grants()) / SECS,
          (s1.counters().nodeBytesSent() - s0.counters().nodeBytesSent()) / SECS >> 20,
          ps);
      System.out.println(
          "  "
              + Files.readAllLines(Path.of("/proc/" + s0.pid() + "/smaps_rollup")).stream()
                  .filter(x -> x.startsWith("AnonHuge") || x.startsWith("Rss"))
                  .map(x -> x.replaceAll(" +", " "))
                  .toList());
      double tot = 0;
      for (int i = 0; i < 3; i++) {
        StringBuilder sb = new StringBuilder(i == act.index() ? "  active" : "  mirror");
        for (var e : cpu(pids.get(i)).entrySet()) {
          double us = (e.getValue() - before.get(i).getOrDefault(e.getKey(), 0L)) / 1e3;
          tot += us;
          if (us / SECS > 15000)
            sb.append(String.format(" [%s %.2fus %.0f%%]", e.getKey(), us / n, us / SECS / 1e4));
        }
        System.out.println(sb);
      }
      System.out.printf(
          "  total %.2f us/request; load %s", tot / n, Files.readString(Path.of("/proc/loadavg")));

    } finally {
      c.killAll();
      for (var s : c.servers())
        Files.copy(
            s.log(), Path.of("last-" + s.index() + ".log"), StandardCopyOption.REPLACE_EXISTING);
      Directories.delete(d);
    }
    System.exit(0);
  }
}
