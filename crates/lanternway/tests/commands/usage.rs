use std::path::Path;

use crate::support::{fail, run, succeed};

/// Every command and sub-command, found by reading the help.
fn commands(prefix: &str) -> Vec<String> {
    let help = run(Path::new("."), &format!("{prefix} --help")).stdout;
    let listed = help
        .lines()
        .skip_while(|line| *line != "Commands:")
        .skip(1)
        .take_while(|line| !line.is_empty());
    let names = listed
        .filter(|line| !line.starts_with("   "))
        .filter_map(|line| line.split_whitespace().next());
    let below = names
        .filter(|name| *name != "help")
        .flat_map(|name| commands(&format!("{prefix} {name}")));
    below.chain([prefix.to_owned()]).collect()
}

#[test]
fn every_command_has_help_with_an_example_of_itself() {
    let commands = commands("");
    assert!(
        commands.contains(&" handover approve".to_owned()),
        "{commands:?}"
    );
    for command in commands {
        let help = run(Path::new("."), &format!("{command} --help"));
        assert_eq!(help.code, Some(0));
        let example = help
            .stdout
            .split_once("Example")
            .map_or("", |(_, example)| example);
        assert!(
            example.contains(&format!("lanternway{command} ")),
            "{command}: {}",
            help.stdout
        );
    }
}

#[test]
fn wrong_usage_exits_with_2() {
    let dir = Path::new(".");
    assert_eq!(run(dir, "").code, Some(2));
    fail(dir, "frobnicate", 2, "unrecognized subcommand");
    fail(dir, "keys init --name a/b", 2, "expected 1 to 40 letters");
    fail(
        dir,
        "network assemble --period 1500ms",
        2,
        "whole number of seconds",
    );
    fail(dir, "network assemble --genesis tomorrow", 2, "RFC 3339");
}

#[test]
fn each_command_gets_a_manual_page_and_a_completion() {
    let dir = tempfile::tempdir().unwrap();
    succeed(dir.path(), "manuals man1");
    let completions = run(dir.path(), "completions bash").stdout;
    for command in commands("") {
        let page = format!("man1/lanternway{}.1", command.replace(' ', "-"));
        assert!(dir.path().join(&page).exists(), "{page}");
        assert!(completions.contains(command.rsplit(' ').next().unwrap()));
    }
}
