# Quick and long tests

`cargo test --workspace` took 22 minutes on two cores. In CI it took 841 s on 16, because Cargo runs test binaries in turn, and each waits for its longest test.

## Options

| Option | Verdict |
|---|---|
| Leave out whole crates or binaries | No. Timed one by one, the long tests were in over twenty binaries. `protocol` has nearly 800 short ones beside 52 long |
| A feature for long tests | No. CI would build twice, and a test that is compiled out isn't shown as left out |
| One binary for each crate | No. It saves linking, but the crates still run in turn |
| nextest in the README | No. It is one more thing to install, and two cores are full without it |
| **`#[ignore = "long"]`, and nextest for all ignored tests in CI** | Chosen. The mark is beside the test, and a forgotten one costs only time |

A test was marked if it took 1.8 s or more. Ten were kept all the same, among them `up`, an upload that reaches a client through a cache, three authorities killed, and a receipt that outlives a crash of everyone.

## Result

The command took 223 s on two quiet cores, in one run, for 2,528 tests and 7 examples in comments. On two cores that other work had overloaded it took 440 s, and passed.

The other 331 are 160 searches and 171 networks, by the two profiles in `.config/nextest.toml`. Their listings add up to exactly the ignored tests, and each of the 2,820 names that CI listed at a07eff9a is still there.

## What failed

CI gives networks one half of the cores, and the quick tests, the searches and ARM64 the other. The first try ran sixteen networks at once, browsers among them, on sixteen cores that builds
and other networks were using too. Six of 171 tests timed out, most while they waited for nine votes. Each network now counts as two cores, and one with a browser as three.
On twelve quiet cores those six then passed, and that binary's 71 took 160 s. Both the load and the density had changed, so this doesn't show which was the cause.
One other failed there, since its binary was older than the file of alert rules that it reads.
