package promises.judge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a run left: a file for each node, and one for the run. Times are microseconds of one clock.
 *
 * <pre>
 * A node:
 *   call ID KIND START KEYS AFTER         done ID ok|failed|unknown END RESULT...
 *   done ID failed END busy LATE          how long after its limit a timed body gave up
 *   read MODE KEY COUNT LAST START END ENTERED LEFT COHERENT
 *   saw CHECK KEY AT-LEAST SEEN START END       an unlocked read that is ordered after a write
 *   cut HOW START END KEY:COUNT:COHERENT,...    many cells, read as one moment
 *   cut rendering START END CELLS LAST-START    later than START if it started again
 *   gate NAME READING KEY COUNT ENTERED LEFT    a read under a lock that does not guard it
 *   passed NAME ENTERED LEFT TOKEN              a hold of a lock that guards nothing
 *   count NAME VALUE START END            got KEY VALUE START END
 *   size COUNT START END                  scan START END MEMBER...
 *   tried LOCK GOT START END HOW          rang WAIT TIME
 *   threw TYPE START END LOOP CALL TEXT   ended THREAD FINISHED
 *   unwound TYPE CAUSE TIME THREAD CALL...   it left an outermost section
 *   asked WAIT EARLIER-WAIT               what a wait, or the audit, found in its bell
 *   task-begun PARENT                     task-ended PARENT TIME
 *   bank KEY TIME BEFORE ADDED AFTER      the counts of a block with an addition
 *   marked KEY FROM TO                    a block had a draft there
 *   mark KEY VALUE START END BLOCK COUNT  what another thread read, and which block had told it
 *   loaded, cached, cleared VERSION START END   a cache's load, answer and clear
 *   remaining CLEAR COUNT BEFORE          the entries that a clear left in a node's own map
 *   hash NAME VALUE TIME                  final KEY RIGHT START END
 *   holds CHECK TRUE START END TEXT       what one thread, or the run, could judge by itself
 *   stalled FROM TO                       the process was not run, or the disk forced nothing
 *   inside KEY FROM                       outside KEY FROM TO        an exposed block
 *   watching KEY FROM                     told KEY COUNT START END   a watch, and its call
 *   permit COUNT ENTERED LEFT END         a hold whose release returned
 *   permit-undone TIME                    an atomic body threw while it held the single permit
 *   lost-permit CLASS CAUSE END           a release that threw
 *   due RUN TIME FAILS SCHEDULING         ran RUN START       a run of the shared executor
 *   awaited RUN ANSWER END START          what its future gave, or "unfinished"
 *   life PUT LENGTH                       found KEY VALUE START END   a shared cache; 0 is a miss
 *   body CALL SCHEDULES TIMED             printed CALL SHIPPED   a body that logs, and its line
 *   had-seen CALL                         the last write that a relay's section saw, if it threw
 *   statistics NAME COUNT...              every count of NodeStatistics
 *   http PATH 200|failed START END        a request to a web node, whose visitors write its file
 * An audit, of the final heap or a restored one:
 *   ledger KEY COHERENT TOKEN ID...       total NAME VALUE       left KEY VALUE
 * The run, with -1 for every node or stripe:
 *   fault NAME START RECOVERED OVER       place KEY STRIPE       stopped TIME
 *   settled FROM TO                       served-last FROM TO THREADS   what a recovery waited for
 *   away NODE STRIPE FROM TO WHY          it may have been kept from that stripe
 *   refuse NODE STRIPE FROM TO            it certainly was
 *   silent NODE FROM TO                   no server heard it
 *   apart, full, gentle FROM TO           stripes cut apart; a full store; planned work only
 *   evicted NODE FROM TO DONE             backup NAME FROM TO       restored NAME
 *   followed NAME FROM TO                 an archive's moment, which is restored as a backup is
 *   two-copies -1 STRIPE FROM TO          only two servers took writes, and one was then damaged
 *   revoked NODE -1 FROM TO               no server trusted its certificate
 *   killed-in-move UNDER-WAY              whether the command still ran as an active was killed
 *   store STRIPE BYTES TIME               after each fault, and after the audit
 *   logged COUNT EVENT                    how often a server logged that
 * </pre>
 */
final class Record {
  static final long SECOND = 1_000_000, LEASE = 3 * SECOND, TIMEOUT = 8 * SECOND;

  /** Tasks and caches go by dates, in whole milliseconds, and not by the record's clock. */
  static final long DATE_SLACK = 3_000;

  final Map<String, List<String[]>> files;
  final Map<Long, Call> calls = new LinkedHashMap<>();
  final Map<String, List<Call>> callsByKey = new HashMap<>();
  final int stripes;
  private final Map<String, List<Line>> lines = new HashMap<>();
  private final Map<String, Long> places = new HashMap<>();

  static Map<String, List<String[]>> read(Path dir) throws IOException {
    Map<String, List<String[]>> files = new TreeMap<>();
    try (Stream<Path> all = Files.list(dir.resolve("record"))) {
      for (Path file : all.toList()) {
        String name = file.getFileName().toString(), text = Files.readString(file);
        if (name.matches("(progress|draft).*")) {
          continue;
        }
        files.put(
            name,
            text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(line -> line.split(" "))
                .toList());
      }
    }
    return files;
  }

  Record(Map<String, List<String[]>> files) {
    this.files = files;
    files.forEach(
        (name, rows) -> {
          long node = name.startsWith("node") ? Long.parseLong(name.substring(4)) : 0;
          if (!name.startsWith("restored")) {
            for (String[] words : rows) {
              add(new Line(node, words));
            }
          }
        });
    for (Line place : all("place")) {
      places.put(place.word(1), place.number(2));
    }
    stripes = (int) all("stripes").get(0).number(1);
  }

  private void add(Line line) {
    if (line.word(0).equals("call")) {
      Call call = new Call(line);
      calls.put(call.id, call);
      for (String key : call.keys) {
        callsByKey.computeIfAbsent(key, none -> new ArrayList<>()).add(call);
      }
      if (call.after != 0) {
        calls.get(call.after).followers.add(call);
      }
    } else if (line.word(0).equals("done")) {
      Call call = calls.get(line.number(1));
      call.answer = line;
      call.end = line.number(3);
    } else {
      lines.computeIfAbsent(line.word(0), none -> new ArrayList<>()).add(line);
    }
  }

  List<Line> all(String type) {
    return lines.getOrDefault(type, List.of());
  }

  /** Also the lines of the restored heaps' audits. */
  List<Line> withRestored(String type) {
    List<Line> found = new ArrayList<>(all(type));
    for (Line restored : all("restored")) {
      for (String[] words : files.get("restored" + restored.word(1))) {
        if (words[0].equals(type)) {
          found.add(new Line(0, words));
        }
      }
    }
    return found;
  }

  /** For how much of this time the node's process was not run. */
  long stalledFor(long node, long from, long to) {
    return all("stalled").stream()
        .filter(stall -> stall.node() == node)
        .mapToLong(
            stall -> Math.max(0, Math.min(to, stall.number(2)) - Math.max(from, stall.number(1))))
        .sum();
  }

  List<Call> callsOn(String key) {
    return callsByKey.getOrDefault(key, List.of());
  }

  /** The stripe that a cell is known to lie on, or -2. */
  long stripeOf(String key) {
    return stripes == 1 ? 0 : places.getOrDefault(key, -2L);
  }
}
