//! Text for a terminal, made in part of what servers said.

use std::fmt::Display;

/// Columns that line up.
pub fn table(heads: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING);
    table.set_header(heads);
    table.add_rows(rows.into_iter().map(|row| row.into_iter().map(printable)));
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

/// Room for an alert that names every seat of a large committee.
const MAX_LINE_CHARS: usize = 2000;

/// One line of bounded length, with nothing in it that a terminal would obey.
pub fn printable(text: impl Display) -> String {
    let escaped = |c: char| match c {
        '"' | '\'' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    let text = text.to_string();
    let mut chars = text.chars();
    let line: String = chars.by_ref().take(MAX_LINE_CHARS).map(escaped).collect();
    line + chars.next().map_or("", |_| "...")
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn joined(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    items.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_servers_long_text_is_cut() {
        let longest = "x".repeat(MAX_LINE_CHARS);
        assert_eq!(printable(&longest), longest);
        assert_eq!(printable(format_args!("{longest}y")), longest + "...");
    }
}
