package io.oneheap.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Writes a class whose methods mix locked sections with loops, jumps, exceptions and variables of
 * every width. Each returns all its variables as text, and logs its steps in a field.
 */
final class SectionGenerator {
  private static final int MAX_DEPTH = 4;
  private static final List<String> TYPES = List.of("int", "long", "double", "float", "String");

  private record Variable(String type, String name) {}

  private final Random random;
  private final StringBuilder code = new StringBuilder();
  private final List<Variable> variables = new ArrayList<>();
  private final List<String> loops = new ArrayList<>();
  private int names;

  private SectionGenerator(long seed) {
    random = new Random(seed);
  }

  static String classOf(long seed, int methods) {
    SectionGenerator generator = new SectionGenerator(seed);
    for (int i = 0; i < methods; i++) {
      generator.method("m" + i);
    }
    return """
        package org.generated;
        public class Sections {
          public long log = 1;
          final Object[] monitors = {new Object(), new Object(), this};
          final java.util.concurrent.locks.Lock lock = new java.util.concurrent.locks.ReentrantLock();
          boolean chance(int n) { log = log * 31 + n; return (log >>> 20) %% n == 0; }
          %s
        }
        """
        .formatted(generator.code);
  }

  private void method(String name) {
    variables.clear();
    variables.addAll(List.of(new Variable("long", "a"), new Variable("int", "b")));
    line(
        "public %s String %s(long a, int b) {", random.nextInt(5) == 0 ? "synchronized" : "", name);
    declare();
    for (int i = 0; i < 3; i++) {
      statement(0);
    }
    line("return %s; }", allVariables());
  }

  private void block(int depth) {
    int outer = variables.size();
    line("{");
    for (int i = random.nextInt(4); i > 0; i--) {
      statement(depth + 1);
    }
    line("}");
    variables.subList(outer, variables.size()).clear();
  }

  private void statement(int depth) {
    switch (random.nextInt(depth < MAX_DEPTH ? 15 : 6)) {
      case 0 -> declare();
      case 1, 2 -> line("%s += %s;", variable().name(), number());
      case 3 -> line("if (chance(7)) return %s;", random.nextBoolean() ? allVariables() : "null");
      case 4 ->
          line("if (chance(7)) throw new IllegalStateException(%s);", variable().name() + "+\"\"");
      case 5 -> jump();
      case 6, 7, 8 -> compound(depth, "synchronized (monitors[%d])".formatted(random.nextInt(3)));
      case 9 -> compound(depth, "lock.lock(); try", "finally { lock.unlock(); }");
      case 10 -> compound(depth, "if (chance(2))", "else", "");
      case 11 -> compound(depth, "try", "catch (IllegalStateException " + newName() + ")", "");
      case 12 -> compound(depth, "try", "finally", "");
      case 13 -> compound(depth, "switch (b % 3) { case 0:", "case 1:", "break; default:", "}");
      default -> loop(depth);
    }
  }

  /** Puts a block after the first part, and between all the others. */
  private void compound(int depth, String... parts) {
    for (int i = 0; i < parts.length; i++) {
      line("%s", parts[i]);
      if (i == 0 || i < parts.length - 1) {
        block(depth);
      }
    }
  }

  private void loop(int depth) {
    String name = newName();
    loops.add(name);
    compound(depth, "%1$s: for (int %1$s = 0; %1$s < 3; %1$s++)".formatted(name));
    loops.remove(name);
  }

  private void jump() {
    if (!loops.isEmpty()) {
      String loop = loops.get(random.nextInt(loops.size()));
      line("if (chance(3)) %s %s;", random.nextBoolean() ? "break" : "continue", loop);
    }
  }

  /** Half of the variables get their first value inside a section. */
  private void declare() {
    Variable variable = new Variable(TYPES.get(random.nextInt(TYPES.size())), newName());
    String value = (variable.type().equals("String") ? "\"s\" + " : "") + number();
    line(
        random.nextBoolean()
            ? "%1$s %2$s = %3$s;"
            : "%1$s %2$s; synchronized (this) { %2$s = %3$s; }",
        variable.type(),
        variable.name(),
        value);
    variables.add(variable);
  }

  private String number() {
    Variable source = variable();
    return source.type().equals("String")
        ? source.name() + ".length()"
        : "(int) (%s + log %% 5)".formatted(source.name());
  }

  private Variable variable() {
    return variables.get(random.nextInt(variables.size()));
  }

  private String allVariables() {
    return variables.stream().map(Variable::name).collect(Collectors.joining(" + \" \" + "));
  }

  private String newName() {
    return "v" + names++;
  }

  private void line(String format, Object... arguments) {
    code.append(format.formatted(arguments)).append('\n');
  }
}
