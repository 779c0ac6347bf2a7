//! What the pages of authorities, caches and archives share.

use maud::{DOCTYPE, Markup, html};

/// A whole page. `head` adds its style and script, and `body` is the `body` element.
pub fn html_page(title: &str, head: Markup, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                // Otherwise a browser asks for `/favicon.ico`.
                link rel="icon" href="data:,";
                (head)
            }
            (body)
        }
    }
}
