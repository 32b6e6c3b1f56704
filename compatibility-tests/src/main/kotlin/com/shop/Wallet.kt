package com.shop

/** Kotlin's properties, data classes, inline locking and array functions. */
class Wallet(val owner: String) {
  data class Coin(var pence: Int)

  private val coins = mutableListOf<Coin>()
  private val recent = intArrayOf(0, 0, 0)
  lateinit var note: String

  var balance = 0L
    private set

  fun pay(pence: Int) =
    synchronized(this) {
      coins += Coin(0).copy(pence = pence)
      balance += pence
      note = "paid $pence"
      recent[0] = pence
      recent.reverse()
    }

  @Synchronized
  fun describe() = "$owner $balance ${coins.sumOf { it.pence }} ${recent.joinToString("")} $note"
}
