package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import com.google.common.collect.ImmutableMap;
import io.oneheap.UnshareableException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The program that {@code run} starts. */
public class Texts {
  static final List<Locale> LOCALES =
      List.of(Locale.US, Locale.GERMANY, Locale.JAPAN, Locale.FRANCE, Locale.ITALY);

  static final class Key {
    final String name;
    final Locale locale;

    Key(String name, Locale locale) {
      this.name = name;
      this.locale = locale;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.name.equals(name) && key.locale.equals(locale);
    }

    @Override
    public int hashCode() {
      return Objects.hash(name, locale);
    }
  }

  final Map<Key, String> messages = new ConcurrentHashMap<>();
  Map<Locale, String> languages = Map.of();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Texts texts = root("texts", Texts::new);
          if (args[0].equals("write")) {
            unlessRefused(
                () ->
                    LOCALES.forEach(
                        locale -> texts.messages.put(new Key("title", locale), "text")));
            Map<Locale, String> languages = new HashMap<>();
            LOCALES.forEach(locale -> languages.put(locale, locale.getLanguage()));
            unlessRefused(
                () -> {
                  synchronized (texts) {
                    texts.languages = ImmutableMap.copyOf(languages);
                  }
                });
          } else {
            unlessRefused(() -> findsItsKeys("ConcurrentHashMap", texts.messages));
            unlessRefused(() -> findsItsKeys("ImmutableMap", texts.languages));
          }
        });
  }

  static void findsItsKeys(String name, Map<?, ?> map) {
    int found = 0;
    for (Object key : map.keySet()) {
      if (map.containsKey(key)) {
        found++;
      }
    }
    say(
        name
            + " on JDK "
            + Runtime.version().feature()
            + ": "
            + found
            + " of "
            + map.size()
            + " keys are found");
    expect("the " + name + " finds its keys", found == map.size());
  }

  static void unlessRefused(Runnable action) {
    try {
      action.run();
    } catch (UnshareableException e) {
      say("refused: " + e.getMessage());
    }
  }
}
