package check

import io.oneheap.*
import java.util.concurrent.Executors
import kotlin.coroutines.*
import kotlinx.coroutines.*
import kotlinx.coroutines.channels.Channel

class Till {
  var count = 0

  @Synchronized fun add() { count++ }
}

fun expect(what: String, isSo: Boolean) = println((if (isSo) "ok: " else "NOT SO: ") + what)

val scope = CoroutineScope(SupervisorJob() + Dispatchers.Default)

fun newTill(): Till = Heap.connect().root("${java.util.UUID.randomUUID()}") { Till() }

fun isRefused(till: Till) = runCatching { till.add() }.exceptionOrNull() is BatchRefusedException

/** Runs [work] in an atomic body, which then throws if it [fails]. */
fun <T> inBody(fails: Boolean, work: () -> T): T {
  val results = mutableListOf<T>()
  runCatching { Heap.connect().atomically(listOf(newTill()), Runnable { results += work(); check(!fails) }) }
  return results.single()
}

/** The body's coroutine is the first to wait, and so starts the timer. A stranger's then writes first. */
fun afterBody() = runBlocking {
  val till = newTill()
  val (hasThrown, strangerIsDone) = List(2) { CompletableDeferred<Unit>() }
  val hasWaited = java.util.concurrent.CountDownLatch(1)
  val ofBody = inBody(fails = true) {
    scope.async { hasThrown.await(); delay(1); hasWaited.countDown(); strangerIsDone.await(); isRefused(till) }
  }
  hasThrown.complete(Unit)
  hasWaited.await()
  expect("a stranger's coroutine saves", !scope.async { delay(50); isRefused(till) }.await())
  strangerIsDone.complete(Unit)
  expect("that of an atomic body that threw does not", ofBody.await() && till.count == 1)
}

/** A block starts the timer, and is still open when that resumes a stranger. */
fun inBlock() {
  val till = newTill()
  val hasWritten = java.util.concurrent.CountDownLatch(1)
  val seen = java.util.concurrent.CompletableFuture<Result<Int>>()
  val stranger = kotlin.concurrent.thread {
    hasWritten.await()
    scope.launch { delay(50); seen.complete(runCatching { till.count }) }
  }
  synchronized(till) {
    runBlocking(Dispatchers.Default) { delay(1) }
    hasWritten.countDown()
    till.count++
    expect("the block's own coroutine sees its draft", runBlocking(Dispatchers.Unconfined) { delay(50); till.count } == 1)
    expect("a stranger's does not", seen.join().getOrNull() != 1)
  }
  stranger.join()
}

/** However a coroutine is suspended and resumed, it keeps its fate, and is refused only once. */
fun suspensions() {
  val outsider = Executors.newSingleThreadExecutor()
  val wakeUps = java.util.concurrent.LinkedBlockingQueue<List<() -> Unit>>()
  outsider.execute { while (true) wakeUps.take().forEach { Thread.sleep(5); it() } }
  // Three times in one function, since Kotlin then uses some of its objects again.
  val pauses = mapOf<String, suspend () -> Unit>(
    "delay" to { repeat(3) { delay(5) } },
    "yield" to { repeat(3) { yield() } },
    "withContext" to { repeat(3) { withContext(Dispatchers.IO) { Thread.sleep(5) } } },
    "a child" to { repeat(3) { coroutineScope { launch { delay(5) } } } },
    "a callback" to { repeat(3) { suspendCoroutine { step -> wakeUps.put(listOf { step.resume(Unit) }) } } },
    "a channel" to { repeat(3) { Channel<Unit>(1).also { wakeUps.put(listOf { it.trySend(Unit) }) }.receive() } },
  )
  val dispatchers = mapOf(
    "Default" to Dispatchers.Default,
    "Unconfined" to Dispatchers.Unconfined,
    "a pool" to Executors.newFixedThreadPool(2).asCoroutineDispatcher(),
  )
  for ((where, dispatcher) in dispatchers) {
    val wrong = pauses.filterValues { pause ->
      listOf(true, false).any { fails ->
        val till = newTill()
        val hasEnded = CompletableDeferred<Unit>()
        val refusals = inBody(fails) {
          scope.async(dispatcher) { hasEnded.await(); List(2) { pause(); isRefused(till) } }
        }
        hasEnded.complete(Unit)
        runBlocking { refusals.await() } != listOf(fails, false)
      }
    }
    expect("on $where, a coroutine shares its body's fate. Not after: ${wrong.keys}", wrong.isEmpty())
  }
}

fun families() = runBlocking {
  val till = newTill()
  val hasThrown = CompletableDeferred<Unit>()
  val children = inBody(fails = true) {
    scope.async {
      hasThrown.await()
      val turns = List(4) { CompletableDeferred<Unit>() }
      List(3) { i -> async { turns[i].await(); withContext(Dispatchers.IO) { isRefused(till) }.also { turns[i + 1].complete(Unit) } } }
        .also { turns[0].complete(Unit) }.awaitAll()
    }
  }
  val repeats = inBody(fails = true) {
    val other = newTill()
    scope.async { hasThrown.await(); List(2) { withContext(Dispatchers.IO) { isRefused(other) } } }
  }
  val orders = Channel<Unit>(1)
  val answers = Channel<Boolean>(1)
  val sales = newTill()
  scope.launch(start = CoroutineStart.UNDISPATCHED) { for (order in orders) launch { delay(5); answers.send(isRefused(sales)) } }
  inBody(fails = true) { orders.trySend(Unit) }
  hasThrown.complete(Unit)

  expect("each child is refused", children.await() == listOf(true, true, true) && till.count == 0)
  expect("refused work can be repeated", repeats.await() == listOf(true, false))
  expect("an actor is refused for the order of a body that threw", answers.receive())
  expect("but not for later orders", List(3) { orders.send(Unit); answers.receive() }.none { it })
}

fun main(args: Array<String>) {
  when (args[0]) {
    "timer-runs" -> { scope.launch(start = CoroutineStart.UNDISPATCHED) { delay(600_000) }; afterBody() }
    "after-body" -> afterBody()
    "in-block" -> inBlock()
    else -> { suspensions(); families() }
  }
  Runtime.getRuntime().halt(0)
}
