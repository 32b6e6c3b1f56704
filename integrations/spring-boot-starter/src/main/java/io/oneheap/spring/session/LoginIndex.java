package io.oneheap.spring.session;

import static org.springframework.session.FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME;

import io.oneheap.spring.session.Login.RegistryUse;
import io.oneheap.spring.stored.StoredCopy;
import io.oneheap.spring.stored.StoredSession;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.session.PrincipalNameIndexResolver;
import org.springframework.session.Session;
import org.springframework.util.ClassUtils;

/** Keeps a session listed under its login, as one view changes it. Thread-safe. */
final class LoginIndex {
  private static final String SECURITY_CONTEXT = "SPRING_SECURITY_CONTEXT";
  private static final PrincipalNameIndexResolver<Session> PRINCIPALS =
      new PrincipalNameIndexResolver<>();

  private static final boolean HAS_SECURITY =
      ClassUtils.isPresent(
          "org.springframework.security.core.Authentication",
          OneHeapSession.class.getClassLoader());

  private final OneHeapSession session;
  private final Store store;
  private final StoredSession stored;
  private final @Nullable Visit visit;
  private volatile RegistryUse registryUse = RegistryUse.NONE;

  /** The security context as it was last read here. */
  private volatile @Nullable Object context;

  /** Set while its login waits to be listed. Only the dispatcher uses it. */
  private boolean isIndexPutOff;

  LoginIndex(OneHeapSession session, @Nullable Visit visit) {
    this.session = session;
    this.store = session.store();
    this.stored = session.stored();
    this.visit = visit;
  }

  static boolean isIndexed(String name) {
    return name.equals(SECURITY_CONTEXT) || name.equals(PRINCIPAL_NAME_INDEX_NAME);
  }

  /** Returns the keys under which a session with the same attributes would be listed. */
  static List<String> keysOf(Session other) {
    String name = PRINCIPALS.resolveIndexValueFor(other);
    List<String> aliases =
        HAS_SECURITY
            ? Login.in(other.getAttribute(SECURITY_CONTEXT)).aliases(name, RegistryUse.NONE)
            : List.of();
    return Stream.concat(Stream.ofNullable(name), aliases.stream()).toList();
  }

  void noteRead(String name, @Nullable Object value) {
    if (SECURITY_CONTEXT.equals(name)) {
      context = value;
    }
  }

  void note(RegistryUse use) {
    if (registryUse != RegistryUse.REGISTERED) {
      registryUse = use;
    }
  }

  /** A change to a principal that is shared leaves the context's copy as it is. */
  void indexIfRenamed() {
    if (!HAS_SECURITY || context == null || visit == null || !visit.keeps(stored)) {
      return;
    }
    Login login = Login.in(context);
    String listedAs = stored.principal();
    List<String> aliases = aliasesOf(login, listedAs, false);
    boolean isListed =
        (Objects.equals(login.name(), listedAs)
                || session.copies().stored(PRINCIPAL_NAME_INDEX_NAME) != null)
            && (aliases.isEmpty() || !Collections.disjoint(aliases, stored.aliases()));
    if (!isListed && !stored.hasEnded()) {
      index(false);
    }
  }

  /** Runs a change to an attribute. It may save the security context too, if that is a copy. */
  <T extends @Nullable Object> T indexing(String name, Supplier<T> change) {
    StoredCopy copy = session.copies().storedAs(SECURITY_CONTEXT);
    BooleanSupplier contextChanged = copy == null ? () -> false : copy.changedFromNow();
    try {
      return change.get();
    } finally {
      if (isIndexed(name) || contextChanged.getAsBoolean()) {
        index(isIndexed(name));
      }
    }
  }

  Login login() {
    return Login.in(session.getAttribute(SECURITY_CONTEXT));
  }

  /** Of two sessions that are listed under one name. */
  boolean hasSameUser(OneHeapSession other) {
    return !HAS_SECURITY
        || SameUser.in(
            session.readableAttribute(SECURITY_CONTEXT), other.readableAttribute(SECURITY_CONTEXT));
  }

  /** Lists the session under its present login, unless that would save a change of id early. */
  private void index(boolean isSetAnew) {
    Runnable takeOver = isSetAnew ? findOrphans() : () -> {};
    if (visit != null && visit.hasUnsavedLogin(session)) {
      isIndexPutOff = true;
    } else {
      indexNow(isSetAnew);
    }
    takeOver.run();
  }

  /** Returns what takes them over. A login that is yet to be checked proves nothing. */
  private Runnable findOrphans() {
    if (visit != null && visit.lostLogins().mayHaveOrphans()) {
      OneHeapSession view = session.underAnyId();
      String name = PRINCIPALS.resolveIndexValueFor(view);
      if (name != null
          && !(HAS_SECURITY && Login.isUnchecked(view.getAttribute(SECURITY_CONTEXT)))) {
        return visit.lostLogins().logIn(session, name);
      }
    }
    return () -> {};
  }

  void indexIfPutOff() {
    if (isIndexPutOff && store.hooks().situation().canSave()) {
      isIndexPutOff = false;
      if (!stored.hasEnded()) {
        indexNow(true);
      }
    }
  }

  boolean isPutOff() {
    return isIndexPutOff;
  }

  private void indexNow(boolean isSetAnew) {
    OneHeapSession view = session.underAnyId();
    String name = PRINCIPALS.resolveIndexValueFor(view);
    boolean isNewUser = isSetAnew && !Objects.equals(name, stored.principal());
    List<String> aliases =
        HAS_SECURITY
            ? aliasesOf(Login.in(view.getAttribute(SECURITY_CONTEXT)), name, isNewUser)
            : List.of();
    store.table().changeLogin(stored, name, aliases, isSetAnew);
  }

  private List<String> aliasesOf(Login login, @Nullable String listedAs, boolean isNewUser) {
    if (!isNewUser && !stored.aliases().isEmpty()) {
      return login.aliases(listedAs, RegistryUse.REGISTERED);
    }
    return login.aliases(listedAs, registryUse);
  }
}
