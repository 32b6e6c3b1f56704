package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Shape;
import io.oneheap.admin.inspect.Texts;
import io.oneheap.cli.mend.Change;
import io.oneheap.cli.mend.ChangeLine;
import io.oneheap.cli.mend.IndexedKey;
import io.oneheap.cli.mend.Mender;
import io.oneheap.cli.mend.NewValue;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.net.Party;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows a change to one field or entry, asks, and then makes it. */
@SuppressWarnings("NullAway.Init") // picocli sets the target
abstract class MendCommand extends LookCommand {
  @Mixin Target target;

  @Option(
      names = "--lock",
      paramLabel = "OBJECT",
      description = "The object or lock that the program holds to change it. Default: its own.")
  @Nullable String lock;

  @Option(
      names = "--lock-name",
      paramLabel = "NAME",
      description = "The same for a lock that heap.lock(name) gives.")
  @Nullable String lockName;

  // Turn it on for scripts. Off, since a person should see the change first. It has no measured
  // gain; journal/decisions/mending.md covers the command.
  @Option(names = "--yes", description = "Does not ask.")
  boolean isConfirmed;

  @Command(
      name = "set",
      sortOptions = false,
      description =
          "Changes one field, element or entry under its lock, and logs that in the heap.")
  static final class SetValue extends MendCommand {
    @Option(
        names = "--field",
        paramLabel = "NAME",
        description = "A field of the object, or with --key of that entry's value.")
    @Nullable String field;

    @Option(names = "--to", paramLabel = "VALUE", description = "The new value, with no quotes.")
    @Nullable String text;

    @Option(names = "--to-null", description = "Makes it null.")
    boolean isNull;

    @Override
    void checkChange() {
      require(field != null || target.hasKey(), "Give --field, --key or both.");
      require(isNull == (text == null), "Give either --to or --to-null.");
    }

    @Override
    Change plan(Browser browser, long id) throws IOException {
      List<Cell> path = new ArrayList<>();
      if (target.hasKey()) {
        path.add(target.entryIn(browser, id));
      }
      if (field != null) {
        path.add(fieldOf(browser, path.isEmpty() ? id : objectIn(path.get(0)), field));
      }
      Cell cell = Change.requirePossible(path.get(path.size() - 1), false);
      return new Change(
          path,
          text == null
              ? NewValue.nullFor(cell)
              : NewValue.parse(text, cell, browser.showValue(cell), browser));
    }

    private static long objectIn(Cell entry) {
      if (!entry.isMember() && entry.value() instanceof Ref object) {
        return object.id();
      }
      throw failure("That entry's value has no fields.");
    }

    private Cell fieldOf(Browser browser, long id, String name) throws IOException {
      List<Cell> fields =
          browser.cells(id, 0).orElseThrow(target::missing).shape() == Shape.FIELDS
              ? browser.cells(id, Browser.MAX_ENTRIES).orElseThrow(target::missing).first()
              : List.of();
      return fields.stream()
          .filter(cell -> name.equals(cell.key()))
          .findAny()
          .orElseThrow(
              () ->
                  failure(
                      "%s has no field \"%s\". Its fields are %s.",
                      Browser.text(id), name, fields.stream().map(Cell::key).toList()));
    }
  }

  @Command(
      name = "remove",
      sortOptions = false,
      description =
          "Removes one entry of a map, set or list under its lock, and logs that in the heap.")
  static final class Remove extends MendCommand {
    @Override
    void checkChange() {
      require(target.hasKey(), "Give --key.");
    }

    @Override
    Change plan(Browser browser, long id) throws IOException {
      Cell cell = Change.requirePossible(target.entryIn(browser, id), true);
      return new Change(List.of(cell), null, IndexedKey.find(browser, id, cell));
    }
  }

  abstract void checkChange();

  abstract Change plan(Browser browser, long id) throws IOException;

  @Override
  final void check() {
    checkChange();
    require(lock == null || lockName == null, "Give --lock or --lock-name, not both.");
    require(isConfirmed || !json, "--json cannot ask, so it needs --yes.");
  }

  /** A change, and all that is shown with it. */
  private record Proposal(
      Change change,
      List<Long> locks,
      String lockText,
      String place,
      @Nullable Object present,
      boolean isLogged) {}

  private Proposal propose(Browser browser) throws IOException {
    long id = resolve(browser, target.object);
    Change change = plan(browser, id);
    List<Long> locks = locksFor(browser, change.cell());
    String lockText =
        lockName != null
            ? "named " + Texts.of(lockName)
            : Browser.text(locks.get(0)) + " of " + browser.owner(locks.get(0));
    return new Proposal(
        change,
        locks,
        lockText,
        placeOf(browser, change),
        browser.showValue(change.cell()),
        !ChangeLine.isLog(browser, id));
  }

  @Override
  final boolean look(Actives actives) throws IOException {
    Mender mender = new Mender(cluster.servers(), cluster.security(Party.APPLICATION), author());
    Proposal proposal = actives.betweenMoves(() -> propose(new Browser(actives)));
    Change change = proposal.change();
    List<Long> locks = proposal.locks();
    Object present = proposal.present();
    String place = proposal.place();
    boolean isLogged = proposal.isLogged();
    String from = change.cell().isMember() ? "a member" : Texts.of(present);
    String to = change.value() == null ? "removed" : Texts.of(change.value().shown());
    if (!json) {
      show("%s, in %s", place, change.cell().type());
      show("  is      %s", from);
      show("  will be %s", to);
      show("  under the lock %s", proposal.lockText());
    }
    ChangeLine line = new ChangeLine(place, from, to);
    if (isLogged && line.isCut()) {
      remark("The log will have only the first million characters of each value.");
    }
    if (!isConfirmed && !saysYes()) {
      throw failure("Nothing was changed.");
    }
    String logged = isLogged ? line.text() : null;
    mender.make(change, lockName, locks, () -> showsStill(change.cell(), present), logged);
    if (json) {
      showJson(Map.of("saved", line.text()));
    } else {
      show("Saved%s.", isLogged ? ", and logged in " + Mender.LOG : "");
    }
    return true;
  }

  private List<Long> locksFor(Browser browser, Cell cell) throws IOException {
    if (lock == null) {
      return lockName == null ? List.of(cell.holder()) : List.of();
    }
    long id = resolve(browser, lock);
    Browser.Cells object = Ids.isMortal(id) ? browser.cells(id, 0).orElse(null) : null;
    if (Ids.isMortal(id) && object == null) {
      throw failure("The heap has no object %s.", lock);
    } else if (object != null && object.type().equals(Semaphore.class.getName())) {
      throw failure(
          "%s is a Semaphore, and this command cannot take a permit. Nothing was changed.", lock);
    }
    return browser.locksOf(id).stream().filter(each -> each == id || !Ids.isGuard(each)).toList();
  }

  private String placeOf(Browser browser, Change change) throws IOException {
    StringBuilder place = new StringBuilder(target.object);
    for (Cell cell : change.path()) {
      place.append(Texts.ofStep(browser, cell));
    }
    return place.toString();
  }

  /** A reference is shown with its object's fields. The actives may have changed since. */
  private boolean showsStill(Cell cell, @Nullable Object shown) {
    try (Actives actives = new RunningHeap(cluster).survey().links(SERVER_LIMIT)) {
      return actives.betweenMoves(
          () -> Objects.equals(new Browser(actives).showValue(cell), shown));
    } catch (IOException e) {
      throw failure("Nothing was saved. %s", String.valueOf(e.getMessage()));
    }
  }

  private boolean saysYes() throws IOException {
    print("Type yes to go on.");
    String line =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    return line != null && line.strip().equals("yes");
  }

  private static String author() {
    String user = System.getProperty("user.name");
    try {
      return user + "@" + InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return user;
    }
  }
}
