package io.oneheap.spring.session;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps each thread's {@link Contact}s until its block ends. Thread-safe. */
final class Contacts {
  @SuppressWarnings("ThreadLocalUsage") // One for each store, and emptied after each block.
  private final ThreadLocal<List<Contact>> contacts = new ThreadLocal<>();

  /** Spares other threads' releases the look-up. */
  private final AtomicInteger threads = new AtomicInteger();

  /** This thread's block is about to hand over a part of that copy. */
  void handing(CopyWatcher copy, Object part) {
    for (Contact known : copy.origin.contacts) {
      if (!known.isOthers()) {
        known.handing();
        return;
      }
    }
    Loan loan = copy.loan();
    if (loan != null && loan.isProgramsToChange()) { // A login is nearly always just read.
      copy.store.locks().letDispatchEnd(copy.session);
    }
    if (contacts.get() == null) {
      contacts.set(new CopyOnWriteArrayList<>());
      threads.incrementAndGet();
    }
    Contact contact = new Contact(copy, part);
    contacts.get().add(contact);
    copy.origin.contacts.add(contact);
    contact.handing();
  }

  List<Contact> own() {
    List<Contact> own = threads.get() == 0 ? null : contacts.get();
    return own == null ? List.of() : own;
  }

  /** Keeps what this thread's calls have changed from ever being saved. */
  void dropChanged() {
    for (Contact contact : own()) {
      if (contact.hasChanged()) {
        new Claim(contact.watcher).drop();
      }
    }
  }

  void end() {
    List<Contact> own = own();
    if (!own.isEmpty()) {
      own.forEach(contact -> contact.watcher.origin.contacts.remove(contact));
      contacts.remove();
      threads.decrementAndGet();
    }
  }
}
