//! Does what each line of its input says, and then echoes it. `bench/each_binding.py` times that.

use lanternway_client::{Client, Network, Via};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let open = || {
        Client::builder(Network::load("network.toml".as_ref())?)
            .in_memory()
            .build()
    };
    let mut client = open()?;
    for line in std::io::stdin().lines() {
        let line = line?;
        match line.as_str() {
            "cold" => {
                client = open()?;
                client.refresh().await?.directory.path(443)?;
            }
            "refresh" => assert_eq!(client.refresh().await?.via, Via::Delta),
            "relays" => assert_ne!(client.directory()?.relays()?.count(), 0),
            "path" => {
                for _ in 0..1000 {
                    let directory = client.directory()?;
                    std::hint::black_box(directory.targets(directory.path(443)?));
                }
            }
            id => {
                for _ in 0..1000 {
                    assert!(client.directory()?.relay(id.parse()?)?.is_some());
                }
            }
        }
        println!("{line}");
    }
    Ok(())
}
