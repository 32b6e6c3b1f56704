# A rebuilt copy behaved otherwise than its original (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** Seven inputs: a record that copies its list, one object in two attributes, an overriding `put`, a set
in a cycle, a view of a list, a view of a sorted map, and access order.

**Cause.** The copier watched what it gave to constructors, packed each attribute alone, filled through overriding
methods and before fields were set, and flattened what the JDK hides.

**Fix.** The watch walks the finished graph. Attributes with an object in common are packed together. Filling uses the
JDK class's own methods, and sets and maps in a cycle are filled again at the end. A view is stored as what it wraps,
and access order in the shape's name. `Trial` refuses any object that still comes back with other parts.

**Test.** `FaithfulCopiesTest`; `CopiesIT.anObjectThatTwoAttributesReach…` and `viewsRecordsAndAccessOrder…`.

**Cost.** Release 61f5d626 cannot read those three new forms. Views inside Spring Security's objects keep the old one.

**Also.** Refusing an object that two attributes reach was not built. It would stop programs that keep the login's
principal, or a flashed form, in an attribute too.
