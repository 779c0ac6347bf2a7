//! The setting is the whole process's, so each has a test program of its own.

pub fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.split_once("RssAnon:").unwrap().1;
    line.split_whitespace().next().unwrap().parse().unwrap()
}
