package com.shop

/** Kotlin's properties, data classes, inline locking and array functions. */
class Wallet(val owner: String) {
  data class Coin(var pence: Int)

  data class Fee(val pence: Int)

  data object Open

  companion object {
    val FREE = Fee(0)
    val REGIONS = setOf("north", "south")
    val RATES = mapOf("EUR" to 2, "USD" to 3)
    val DAYS = listOf("Mon", "Tue")
  }

  private val constants = listOf(Open, FREE, REGIONS, RATES, DAYS)
  private val coins = mutableListOf<Coin>()
  private val recent = intArrayOf(0, 0, 0)
  private val currencies = listOf("GBP", "EUR")
  private val limits = mutableMapOf("GBP" to 100)
  private val cards = mutableListOf("debit")
  private var vouchers = emptyList<String>()
  private var tags = setOf("new", "retail")
  private val extras = emptyMap<String, String>()
  private val marks = emptySet<String>()
  lateinit var note: String

  var balance = 0L
    private set

  fun pay(pence: Int) =
    synchronized(this) {
      coins += Coin(0).copy(pence = pence)
      balance += pence
      note = "paid $pence"
      limits.merge(currencies.first(), -pence, Int::plus)
      cards += "card $pence"
      vouchers = (vouchers + "voucher").toList().drop(1)
      tags = tags - "new"
      check(limits["GBP"] == 100 - balance.toInt() && cards.size == coins.size + 1)
      check(vouchers.isEmpty() && tags == setOf("retail"))
      check(extras.isEmpty() && marks.isEmpty())
      check(constants[0] === Open && constants[1] === FREE)
      check(constants.drop(2) == listOf(REGIONS, RATES, DAYS))
      check(constants[2] === REGIONS && constants[3] === RATES && constants[4] === DAYS)
      recent[0] = pence
      recent.reverse()
    }

  @Synchronized
  fun describe() = "$owner $balance ${coins.sumOf { it.pence }} ${recent.joinToString("")} $note"
}
