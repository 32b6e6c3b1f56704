package check

import io.oneheap.Heap

class OldCart(val price: Int)

class NewCart(val price: Int, val percent: Int = 100, val notes: MutableList<String> = mutableListOf("n")) {
  var currency = "EUR"
  val counts = mutableMapOf<String, Int>()
  val seats = intArrayOf(1, 2)
  val zones = listOf("a", "b")
  val total = price * 2
}

fun main(args: Array<String>) {
  val heap = Heap.connect()
  if (args[0] == "old") {
    heap.root<Any>("cart") { OldCart(5) }
    return
  }
  val cart = heap.root<Any>("cart") { error("no cart") } as NewCart
  synchronized(cart) {
    cart.notes += "m"
    cart.counts["k"] = 1
  }
  val shown = with(cart) { "$price $percent $notes $currency $counts ${seats.sum()} $zones" }
  if (shown != "5 100 [n, m] EUR {k=1} 3 [a, b]") println("NOT SO: the cart shows $shown")
  val total = runCatching { cart.total }
  if ("NewCart#total" !in "$total") println("NOT SO: the total is $total")
}
