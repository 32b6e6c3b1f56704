package promises.judge;

import java.util.Arrays;

/** One line of the record, and the node that wrote it, or 0. Word 0 is its type. */
record Line(long node, String[] words) {
  String word(int i) {
    return words[i];
  }

  long number(int i) {
    return Long.parseLong(words[i]);
  }

  boolean flag(int i) {
    return words[i].equals("true");
  }

  long[] numbersFrom(int i) {
    return Arrays.stream(words).skip(i).mapToLong(Long::parseLong).toArray();
  }

  @Override
  public String toString() {
    return (node == 0 ? "" : "node" + node + ": ") + String.join(" ", words);
  }
}
