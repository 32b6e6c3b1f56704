package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.SetOffWork;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@link SetOffWork} of the application's calls that are not known to set off nothing. */
final class WorkWeaver {
  private static final String CONCURRENT = "java/util/concurrent/";

  /** The calls that only compute, look or wait, and those whose signals have hooks of their own. */
  private static final Pattern SEEN =
      Pattern.compile(
          String.join(
              "|",
              "(|io/oneheap/\\w+)\\..*",
              "java/(lang|math|text|time|security|nio/charset)/.*|javax/crypto/.*",
              "java/util/([\\w$]+|(function|random|regex|stream|concurrent/(atomic|locks))/.*)\\..*",
              "java/(io/(ByteArray|CharArray|String)\\w+|nio/(\\w*Buffer|file/Paths?))\\..*",
              "java/(net/(URI|URLEncoder|URLDecoder)|sql/(Date|Time|Timestamp))\\..*",
              "java/util/zip/(CRC32C?|Adler32)\\..*",
              "java/.*\\.(<init>|(get|is|has|contains|size|exists|notExists|checkError)\\w*)",
              "java/(io|nio|util)/.*\\.(read|available|peek|poll|take|await|join)\\w*",
              "kotlin/(\\w+|(comparisons|coroutines|jvm/internal|math|random|sequences)/.*)\\..*",
              "kotlinx/coroutines/(\\w+|flow/FlowKt)\\..*"));

  /** The common libraries' checks, helpers and tools for logs and meters, which only compute. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          String.join(
              "|",
              "org/springframework/util/((Assert|(String|Object)Utils)\\..*|CollectionUtils\\.isEmpty)",
              "org/apache/commons/lang3/(Validate|(String|Object|Boolean)Utils)\\..*",
              "com/google/common/(base/(Preconditions|Verify|Strings|(More)?Objects)"
                  + "|collect/Immutable\\w+)[\\w$]*\\..*",
              "(com/fasterxml|tools)/jackson/databind/(Object(Mapper|Writer)\\.writeValueAs\\w+"
                  + "|ObjectMapper\\.(create\\w+Node|convertValue|valueToTree)"
                  + "|(JsonNode|node/\\w+)\\..*)",
              "io/micrometer/core/instrument/(MeterRegistry\\.(counter|timer|summary)"
                  + "|(Counter|Timer|DistributionSummary|Tags?)(\\$\\w+)?\\..*)",
              "org/(slf4j/(Logger\\w*|MDC)|apache/logging/log4j/(LogManager|ThreadContext))\\..*",
              "jakarta/servlet/(http/)?((HttpSession|\\w*ServletRequest)\\.(get|is)\\w*|Cookie\\..*"
                  + "|\\w*ServletRequest\\.((set|remove)Attribute|changeSessionId)"
                  + "|\\w+Wrapper\\.<init>|\\w*ServletResponse\\.(get|is|contains|set|add)\\w*)",
              "org/springframework/(http/(ResponseEntity|HttpStatus|HttpHeaders|MediaType"
                  + "|ProblemDetail)[\\w$]*|ui/\\w+|web/servlet/(ModelAndView"
                  + "|mvc/support/RedirectAttributes))\\..*",
              "org/springframework/security/core/(context/SecurityContext(Holder)?|Authentication)"
                  + "\\.(get|is)\\w*",
              ".*(Exception|Error)\\.<init>"));

  private static final Pattern EXCEPT =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(ProcessBuilder\\.start\\w*|Process\\w*\\.destroy\\w*|Runtime\\.exec)",
              "java/lang/(Thread\\.interrupt|(invoke|reflect)/\\w+\\.(invoke\\w*|newInstance))",
              "kotlinx?/coroutines/\\w+\\.(complete|resume)\\w*",
              "java/util/concurrent/locks/LockSupport\\.unpark",
              "java/util/(Vector|Stack|Hashtable|Properties)\\.(add|insert|push|put|set)\\w*",
              "java/net/\\w*(Socket\\.<init>|URL\\w*\\.get(Content|InputStream|Response|Header)\\w*)"));

  /** The calls whose counter or lock is out of the agent's sight, inside a meter or the JDK. */
  private static final Pattern LOCAL =
      Pattern.compile(
          String.join(
              "|",
              "io/micrometer/core/instrument/(Counter|Timer|DistributionSummary)[\\w$]*"
                  + "\\.(increment|record|stop)\\w*",
              "java/(util/(Vector|Stack|Hashtable|Properties)|lang/StringBuffer)\\.(?!get)\\w+",
              "java/lang/System\\.(set|clear)Property"));

  private WorkWeaver() {}

  /** Takes any call, and the class that declares its method. */
  static void weaveIfLocal(MethodNode method, MethodInsnNode call, String declarer) {
    if (LOCAL.matcher(declarer + "." + call.name).matches()) {
      method.instructions.insertBefore(call, Code.hook(SetOffWork.class, "local", Type.VOID_TYPE));
    }
  }

  /**
   * Takes a call that is not quiet, and the class that declares its method. Returns false if that
   * needs no hook here.
   */
  static boolean weave(MethodNode method, MethodInsnNode call, String declarer) {
    String name = declarer + "." + call.name;
    boolean isOnObject = call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE;
    boolean isConcurrent = declarer.startsWith(CONCURRENT);
    if (!EXCEPT.matcher(name).matches()
        && (SEEN.matcher(name).matches()
            || HARMLESS.matcher(name).matches()
            || (isConcurrent && !isOnObject))) {
      return false;
    } else if (name.equals("jakarta/servlet/FilterChain.doFilter")) {
      method.instructions.insertBefore(
          call, Code.hook(SetOffWork.class, "passingOn", Type.VOID_TYPE));
    } else if (isOnObject && (isConcurrent || call.itf)) {
      Code.withReceiver(
          method,
          call,
          Code.listOf(Code.hook(SetOffWork.class, "calling", Type.VOID_TYPE, Code.OBJECT)));
    } else {
      method.instructions.insertBefore(call, unseen());
    }
    return true;
  }

  static MethodInsnNode unseen() {
    return Code.hook(SetOffWork.class, "unseen", Type.VOID_TYPE);
  }
}
