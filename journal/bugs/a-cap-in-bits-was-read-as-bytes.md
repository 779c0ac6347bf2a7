# A cap in bits was read as bytes

Found by a model that tested release 0.6.

**How it showed.** `monthly_traffic = "20 Tb"` allowed 20 terabytes.

**Cause.** The library that reads sizes ignores case.

**Fix.** A capital prefix with a small `b` is refused. A unit that is all in small letters still means bytes.

**Test.** `an_amount_needs_a_unit_and_is_never_guessed`.

**Cost.** A cache with such a setting doesn't start until it is corrected.
