"""A read-only web page and Prometheus metrics. Data flows store -> reader -> summary -> view -> page or metrics."""
