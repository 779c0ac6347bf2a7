# Quick and long tests

`cargo test --workspace` ran every search and every long network, one test binary after another, so each waited for its longest test.

| Option | Verdict |
|---|---|
| Leave out whole crates or binaries | No. The long tests lie in many binaries, beside short ones |
| A feature for long tests | No. CI would build twice |
| **`#[ignore = "long"]`, and nextest for all ignored tests in CI** | Chosen, as in commit a8558542. A forgotten mark costs only time |

That commit's 301 marks were taken by name. The rest were then timed one by one on eight cores, and 103 more that took 1.8 s or longer were marked. Those had been 1,200 of 1,700 s.
Seven stay quick all the same, since they show the main job: `up`, an upload that reaches a client, and crashes among them.

`#[ignore]` also means that a test needs a tool, but CI runs every ignored test, whatever its reason. The two profiles in `.config/nextest.toml` are a filter and its negation, so none can fall between them.
The command has not been timed on two cores since.
