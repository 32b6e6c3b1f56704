package check

import io.oneheap.*
import kotlinx.coroutines.*

class Till {
  var count = 0

  @Synchronized fun add() { count++ }
}

fun expect(what: String, isSo: Boolean) = println((if (isSo) "ok: " else "NOT SO: ") + what)

/** Runs [first] in a block that is then refused, and returns what that block throws. */
fun refusedAfter(first: () -> Unit): Throwable? {
  val (block, seats) = Heap.connect().root("${java.util.UUID.randomUUID()}") { arrayOf(Till(), Till()) }
  val read = java.util.concurrent.atomic.AtomicInteger() // A latch would count as setting off work.
  val rival = kotlin.concurrent.thread { while (read.get() == 0) Thread.sleep(1); seats.add() }
  return runCatching {
    synchronized(block) {
      first()
      val count = seats.count
      read.incrementAndGet()
      rival.join()
      seats.count = count + 1 // Under the wrong lock.
    }
  }.exceptionOrNull()
}

fun main() {
  val scope = CoroutineScope(SupervisorJob() + Dispatchers.Default)
  val debits = Heap.connect().root("debits") { Till() }
  val gate = CompletableDeferred<Unit>()
  fun debitLater() = scope.async(start = CoroutineStart.UNDISPATCHED) { gate.await(); delay(1); debits.add() }

  val joined = refusedAfter { runBlocking { scope.launch { yield() }.join() } }
  expect("a block whose coroutines have ended may be repeated: $joined", joined?.javaClass == BatchRefusedException::class.java)

  val late = mutableListOf<Deferred<Unit>>()
  val suspended = refusedAfter { late += debitLater() }
  expect("one with a suspended coroutine says to look first: $suspended", suspended is LaterBatchRefusedException)

  runCatching { Heap.connect().atomically(listOf(debits), Runnable { late += debitLater(); error("declined") }) }
  gate.complete(Unit)
  val (ofBlock, ofBody) = late.map { runCatching { runBlocking { it.await() } }.exceptionOrNull() }
  expect("the block's coroutine saves: $ofBlock", ofBlock == null)
  expect("that of an atomic body that threw does not: $ofBody", ofBody is BatchRefusedException && debits.count == 1)
  Runtime.getRuntime().halt(0)
}
