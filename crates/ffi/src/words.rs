//! The shorthands that take words, for C programs that would rather not write JSON.

use lanternway_app::{Failure, Family, Reach, Result, Route};

pub(crate) fn route(unreachable: Option<&str>, port: u16, needs: Option<&str>) -> Result<Route> {
    let mut route = Route {
        port,
        avoiding: words(unreachable).map(Into::into).collect(),
        ..Route::default()
    };
    for need in words(needs) {
        match (need, family(need)) {
            ("stable", _) => route.stable = true,
            (_, Some(family)) if route.exit_family.is_some_and(|it| it != family) => {
                Err(Failure::input("give ipv4 or ipv6, and not both"))?
            }
            (_, Some(family)) => route.exit_family = Some(family),
            _ => Err(Failure::Input(format!(
                "{need:?} is not stable, ipv4 or ipv6"
            )))?,
        }
    }
    Ok(route)
}

pub(crate) fn reach(text: Option<&str>) -> Result<Reach> {
    let mut families = words(text).filter_map(family);
    let port = |word: &str| {
        let port = word.parse::<u16>().ok().filter(|port| *port != 0);
        port.ok_or_else(|| Failure::Input(format!("{word:?} is not ipv4, ipv6 or a port")))
    };
    let ports = words(text).filter(|word| family(word).is_none()).map(port);
    Ok(Reach {
        family: (families.next()).filter(|first| families.all(|other| other == *first)),
        ports: ports.collect::<Result<_>>()?,
    })
}

fn words(text: Option<&str>) -> impl Iterator<Item = &str> {
    text.unwrap_or_default().split_whitespace()
}

fn family(word: &str) -> Option<Family> {
    match word {
        "ipv4" => Some(Family::Ipv4),
        "ipv6" => Some(Family::Ipv6),
        _ => None,
    }
}
