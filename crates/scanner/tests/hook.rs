//! Hooks that work, hang, crash and print junk, as real processes.

use std::time::Duration;

use lanternway_format::{Period, PublicKey};
use lanternway_scanner::{Hook, HookError, Relay};
use tokio::io::AsyncReadExt as _;
use tokio::net::unix::pipe;

const IDENTITY: PublicKey = PublicKey([1; 32]);
const ONION_KEY: PublicKey = PublicKey([2; 32]);

async fn run(program: &str, script: &str) -> Result<u32, HookError> {
    let relay = Relay {
        identity: IDENTITY,
        onion_key: ONION_KEY,
        addresses: ["127.0.0.1:1", "[::1]:2"]
            .map(|it| it.parse().unwrap())
            .into(),
        period: Period(7),
    };
    let hook = Hook {
        program: program.into(),
        arguments: vec!["-c".into(), script.into()],
    };
    hook.measure(&relay, Duration::from_secs(10)).await
}

#[tokio::test]
async fn a_hook_is_told_of_the_relay_and_its_bytes_are_spread_over_the_whole_time() {
    let told = "$LANTERNWAY_RELAY,$LANTERNWAY_ADDRESSES,$LANTERNWAY_ONION_KEY,$LANTERNWAY_PERIOD,$LANTERNWAY_SECONDS";
    let expected = format!("{},127.0.0.1:1 [::1]:2,{ONION_KEY},7,10", IDENTITY.id());
    for script in [
        &format!("[ \"{told}\" = '{expected}' ] && echo bytes=1250000"),
        r"printf '\n bytes= 1250000\r\n'",
        // Its child holds both pipes open.
        "sleep 100 & echo bytes=1250000",
        "head -c 1000000 /dev/zero >&2; printf bytes=1250000; exit 28",
    ] {
        assert_eq!(run("sh", script).await.unwrap(), 125, "{script}");
    }
}

#[tokio::test]
async fn a_hook_that_dies_of_a_signal_is_said_to() {
    let error = run("sh", "sleep 100 & kill -TERM $$").await.unwrap_err();
    assert!(error.to_string().ends_with("signal 15"), "{error}");
}

#[tokio::test]
async fn junk_and_crashes_are_no_rate() {
    assert_eq!(
        run("sh", "echo bytes=125000000000").await.unwrap(),
        12_500_000
    );
    for script in [
        "echo bytes=125000010000",
        "echo bytes=42949673970000",
        "echo bytes=-50000",
        "echo bytes=5e9",
        "echo 50000",
        "echo bytes=50000; echo bytes=50000",
        "yes bytes=50000",
        "cat /dev/urandom",
        "kill -KILL $$",
        "",
    ] {
        let error = run("sh", script).await.unwrap_err();
        assert!(
            matches!(error, HookError::NoAnswer { .. }),
            "{script}: {error}"
        );
        assert!(!error.to_string().contains(char::is_control));
    }
    let nothing = run("sh", "echo refused >&2; echo bytes=0").await;
    assert!(matches!(nothing, Err(HookError::Nothing { remarks }) if remarks == "refused"));
    let missing = run("/no/such/hook", "").await.unwrap_err().to_string();
    assert!(missing.contains("\"/no/such/hook\" can't be run: No such file"));
}

#[tokio::test]
async fn a_hook_that_hangs_is_killed_with_its_children() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("pipe");
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    let mut of_child = pipe::OpenOptions::new().open_receiver(&path).unwrap();
    let script = format!(
        "trap '' TERM; (echo; sleep 100; echo) >{} & wait",
        path.display()
    );
    let skip_the_wait = async {
        of_child.read_u8().await.unwrap();
        tokio::time::pause();
    };
    let (outcome, ()) = tokio::join!(run("sh", &script), skip_the_wait);
    assert!(matches!(outcome, Err(HookError::Hung { .. })));
    assert_eq!(of_child.read(&mut [0]).await.unwrap(), 0);
}
