# A concurrent map held two equal keys

- **How it showed:** `get` missed, and `putIfAbsent` made a second entry, for a program's own `Map.Entry`, a record whose accessor copies an array, and registered values that are equal but have different texts.
- **Cause:** each was placed by something other than what its `equals` compares.
- **Fix:** the first two are refused. Placing them otherwise would move stored keys. For the third, `KeyTexts` lists each such key in a second table, by `hashCode`. A miss or a new key that finds an equal one there, with another text, throws.
- **Test:** `EditedKeysIT`.
- **Cost:** For a key with a registered value, a second bucket at each miss, insertion and removal, and one batch for each key of a bulk change.

`registerValue` asks that equal values give equal text, and one value cannot show that they do not. Refusing all such keys would stop programs that are right. Trying variants of a text would call the program's parser with invented input, which for an `InetAddress` is a look-up in the DNS.

The list lacks the keys that an earlier release stored, and cannot find those whose `hashCode` differs between JVMs. A removal that meets either gives the list up, since it would otherwise only grow. Listing the older keys in the map's first walk is a fix left to try.
