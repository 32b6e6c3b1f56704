package io.oneheap.node.threads;

import java.nio.file.*;
import java.util.*;

final class Spike {
  static volatile int fan = 2, finish = 1, combine, pace, spins = 200, yields = 20, crowd = 4, back = 1;
  static long writes;
  static void set(String v) {
    fan = 2; finish = 1; combine = 0; pace = 0; spins = 200; yields = 20; crowd = 4; back = 1;
    for (String p : v.split("[+]")) {
      try { Spike.class.getDeclaredField(p.replaceAll("[0-9]", "")).setInt(null, Integer.parseInt(p.replaceAll("[a-z]", ""))); } catch (Exception e) { throw new Error(e); }
    }
  }
  static long[] use() throws Exception {
    long cpu = 0, sw = 0, wait = 0;
    try (var l = Files.list(Path.of("/proc/self/task"))) {
      for (Path t : l.toList()) try {
        String c = Files.readString(t.resolve("comm"));
        if (c.startsWith("client") || c.startsWith("oneheap") || c.startsWith("ForkJ") || c.startsWith("Virtual")) {
          String[] f = Files.readString(t.resolve("schedstat")).trim().split(" ");
          cpu += Long.parseLong(f[0]); sw += Long.parseLong(f[2]);
          if (c.startsWith("oneheap-node")) wait += Long.parseLong(f[1]);
        }
      } catch (java.io.IOException e) {}
    }
    return new long[] {cpu, sw, wait};
  }
  static void start(CoreRunner r) {
    String all = System.getProperty("spike");
    if (all == null) return;
    String[] vs = all.split("/");
    Thread t = new Thread(() -> {
      try (var out = new java.io.PrintStream(new java.io.FileOutputStream(System.getProperty("spikeout") + "." + ProcessHandle.current().pid()), true)) {
        while (true) {
          Thread.sleep(500 - System.currentTimeMillis() % 500);
          long slot = (System.currentTimeMillis() + 100) / 500;
          String v = vs[(int) (slot % vs.length)];
          set(v);
          Thread.sleep(20);
          long[] a = use(); long n = r.evenIfBroken(r.core()::statistics).acquisitions(), w = writes, t0 = System.nanoTime();
          Thread.sleep(Math.max(1, slot * 500 + 470 - System.currentTimeMillis()));
          long[] b = use(); n = r.evenIfBroken(r.core()::statistics).acquisitions() - n;
          out.println(slot + " " + v + " " + n + " " + (System.nanoTime() - t0) + " " + (b[0] - a[0]) + " " + (b[1] - a[1]) + " " + (b[2] - a[2]) + " " + (writes - w));
        }
      } catch (Exception e) { e.printStackTrace(); }
    }, "spike");
    t.setDaemon(true); t.start();
  }
}
